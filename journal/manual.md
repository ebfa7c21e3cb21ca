# What the manual leaves out

## The problem

The manual had 28,500 words by `wc -w`, against an aim of 20,000, and readers new to the project could not follow it. Earlier
rounds had shortened it by squeezing sentences and packing rules into table cells, which made it harder still. Several pages
linked to the journal or to `bench/`, which the package does not install.

## Options

| Option | Evidence | Outcome |
|---|---|---|
| Squeeze again | "A cluster grows to at most twice its fewest voters" came from that | Rejected |
| Generate the reference tables from `--help`, `/metrics` and `fabric show` | Tests require every status field and metric to be in the manual, and those tables are what users search | Rejected |
| Leave out what changes nothing that a user does, and write the rest as whole sentences | | Chosen |

The test for each rule was whether a user would act differently for knowing it. The margins of each ranking step, the
planner's hold-down times and the cases of an import's clock check all failed it. [rules-in-detail.md](rules-in-detail.md) keeps them,
in 5,400 words, so over half of the saving is text that moved.

To see that nothing a user types or reads was lost, every word in code font in 0.4.0's manual was looked up in the new one. What
is missing is retired keys and metrics, which the changelog names, and names of source files, tests and wire messages.

## Result

19,500 words, of which the internals are 3,100. The figures left the task pages for `performance.md` and `gains.md`. A test now refuses a link
out of the installed files. The examples of three more pages run as tests.

One figure was dropped as out of date: with 0.4.0, `drift` on 512 ToRs with pairs drawn from ProjecToR's weights (Microsoft's
measurements, published by Simon Kassing, Asaf Valadarsky and Ankit Singla in ndal-eth/netbench) carried the same load with the
demand-aware spines as without.

## The last 200 words

A further reading of twelve pages found no sentence that was said twice. So the three experiments that turn a default off went from the page on rehearsal to
`docs/internals`: they explain the design, and are no operator's task. That moves about 290 words out of the user's pages, and shortens nothing.
