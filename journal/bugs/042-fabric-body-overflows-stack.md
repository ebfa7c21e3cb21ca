# 42. A 120 kB fabric file killed a replica

**Found by** a model that tested access and files.

**How it showed.** A key of 60,000 parts, some of them `","`, overflowed the stack in a replica and in `fabric check`.

**Cause.** The check on dots began again at every comma, even inside quotes. It also missed inline tables: 250 of them, each with a key of 200 dots, nest as
deeply.

**Fix.** The check now passes over strings and comments as the parser does, and adds up the keys that lead to a place. All keys together have a limit too,
since each dot makes a table. toml++ 3.3 has no such limit of its own, and a larger stack would need gigabytes for 16 MiB of key.

**Cost.** None. Dots in comments and strings are now free.

**Tests.** `tests/fabric/toml_limits_test.cpp`, which also tries random mixes of quotes and brackets.
