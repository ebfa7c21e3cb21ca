# 4821. How a drain was read from the log depended on the order of linking

**Found by** a planted bug that was caught for a reason that made no sense. A change to how entries are written made a leader refuse a drain, with "it holds what no log can store". Planting no change at all did the same.

**Cause.** Drains and restores have their own stored form, which leaves out empty last fields. Only the file that defines those functions declared them. The reader of earlier formats also decodes entries, and there the compiler used the form of a plain struct.
Both files thus defined the same template function in different ways, and the linker kept whichever came first. The planted bug's object file is linked ahead of the others.

**Cost.** No build that was tried gave a wrong program, as the usual order kept the right copy. In another order, a leader refuses every drain that awaits no room, and could not read those in its log.
Any planted bug in that batch of files could also fail seeds for this reason, and not its own.

**Fix.** The functions are declared beside the types, as all other such functions are.

**Test.** None in the suite, as it takes another order of linking. With the fix, the planted bug that changes nothing passes the seed that it failed.
