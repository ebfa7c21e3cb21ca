# 340. Results of 0.5.0 were taken for the user's files

**Found by** the model that fixed [313](313-overload-starts-above-servers-rate.md), as it compared releases.

**How it showed.** `rehearse` refused an `--out` folder that 0.5.0 had written, naming its unedited `report.html`.

**Cause.** That release sealed a page with a bare checksum. Since seals name their kind, a bare one counted as a trace's. The tests' stored results are archives, which keep no extended attributes.

**Fix.** A bare seal on an HTML file is a page's.

**Cost.** None.

**Test.** `test_a_page_with_the_seal_of_release_0_5_is_replaced_unless_edited` in `tests/e2e/test_output_paths.py`.
