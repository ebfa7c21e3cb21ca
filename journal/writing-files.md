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

## Replacing only our own files

`rehearse --out .` replaced a recording named flows.csv, and two rehearsals with one `--out` left a mix of their files.

| How to tell that a file is ours | Outcome |
|---|---|
| Refuse any folder that is not empty | Breaks every script that runs twice, and `--out .` |
| The folder has our summary.json | A recording or an edited settings.toml put there later would still go |
| No file is newer than the summary | `cp -r` and a checkout give files new times in any order |
| An extended attribute | Lost in a copy, and missing on some file systems |
| How the file begins | Enough for results, but a user's settings.toml or schedule.jsonl may begin just like ours |
| A hidden list of checksums, and how the file begins where the list says nothing | Chosen |

The list is empty while a run is under way, so a folder whose run was killed can be used again. A folder of 0.4.0 has no list, and
there the summary vouches for the files that users write too. `report.html` has a seal instead, since `report` writes it again.

### A file that the user names

At first such a file was judged by its beginning, so a hand-written trace with our header was replaced, and so was a generated one that had been edited.

| How to tell that it is ours | Outcome |
|---|---|
| A marker line | Breaks programs that read traces as plain CSV, and survives an edit |
| A checksum in the nanoseconds of the file's time | Works nearly everywhere, but falsifies the time, and nobody would expect it |
| A list in the user's home | Lost with a rename, another user or a container |
| A hidden file beside each output | Always works, but litters every folder |
| A checksum in an extended attribute, and the hidden file only where that fails | Chosen. It follows a rename, and an edit breaks it |

A copy has no such seal, nor has a trace of 0.4.0. Replacing a file with the same bytes loses nothing, so those are compared as the output is
written, and refused at the first difference. The same `trace generate` therefore still runs twice. A page with no seal is known by its title, since `report`
must be able to write over the page in a folder of 0.4.0.

The lock is `flock` on the folder itself. It leaves no file, and ends with the process.
