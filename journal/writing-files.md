# Writing files

## The problem

`--out` on a link that led nowhere replaced the link with a file. With standard output closed, `/dev/stdout` is such a
link. There were also two writers that synced a draft and renamed it, one for output and one for a cluster's files, and
each lacked something that the other had: one left its draft behind on an error, and one forgot the old file's mode.

## Choices

`AtomicFile` is now the only code that renames a draft. It uses `fsync`, because `fdatasync` need not save an owner or a
mode. Its two users keep their own draft names. A data folder has one writer, so a fixed name lets the next write clear
away a leftover. Two commands may write the same output, so its name holds the process number.

| A link that leads nowhere, as | Choice | Why |
|---|---|---|
| An output file | Create the target | A shell's `>` does so |
| A folder | Refuse, and name the link | `mkdir -p` refuses too. The target may be an unmounted disk, and a replica that started there would have an empty log |
| A token or another file that the cluster makes for itself | Replace the link | A secret should not go where a link points |

The kernel is asked to follow the links before we do, so that its own refusals still hold.

Following links is not enough for a closed standard output. The first file that the program opens takes number 1, and
then `/dev/stdout` names that file, which may be an input. So the program fills the numbers of closed streams at start-up,
with descriptors that can be neither read nor written.
