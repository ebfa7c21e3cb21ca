# 112. Imports guessed where records could be read in two ways

**Found by** a model that tested the rehearsal commands, and partly known from the journal.

## How it showed

Records with no duration and no exporter were counted once for each exporter. The hour that comes twice in Chile, Egypt or Cuba was laid on top of itself. Rising increments lost most of their
bytes, and echoes lost their replies, each with only a warning.

## Cause

Each case took the likelier reading. Summer time was a list of three regions' rules.

## Fix

Each now stops, and names the option that settles it: `--counters`, the new `--repeats`, or `--utc`. A local time is refused if it comes twice in any zone of the system's data, whether or not the
file steps back, since a sorted file does not. Replies that always equal their requests are still taken for a copy if any is TCP, whose handshake and acknowledgements make that all but impossible otherwise.

Two parts of the report have no fix, as the file holds no evidence:

- goflow2 1.3.7 prints `OUT_BYTES` in place of the bytes. Its line is the same as that of a true record of that size. The manual says so.
- An exporter that is hours off, in a long recording with no time of receipt, gives the same file as a true exporter whose traffic came at that other time. With times of receipt the import warns.

## What went wrong on the way

`--counters` could have settled the alike records too, but one file may have increments and several exporters.

## Cost

Imports that ended with these warnings now need an option. The program links Abseil's time library, and needs `tzdata`.

## Test

`CountsThatNeverFallAreReadOnlyAsTheUserSays`, `InstantsThatAreAlikeAndNameNoExporterAreReadOnlyAsTheUserSays`, `RepliesThatMayBeEchoesAreReadOnlyAsTheUserSays` and `RefusesLocalTimesThatComeTwice`.
The first and last replace tests that expected the warnings. Both scripts pass.
