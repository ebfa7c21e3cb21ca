# 810. The live page said that a port was back in use while its spine was drained

**Found by** a model that tested the page's controls in Chromium.

**Cause.** An undrain ends as `done` even if a wider drain still covers the part, and says so in its `text`. The command line prints that as a note. The page showed `text` only for other outcomes.

**Fix.** The page shows the text of every outcome, and says "Undrained", as the command does.

Three smaller things came from the same trial:

- A confirmation that waited when its token was revoked was still there for whoever signed in next. Every way of losing the token now clears it.
- With a viewer's token, the page advised sending an HTTP header. It now names its own button.
- `explain --at` printed dates that it would not read. It now takes one, if it has a zone.

Markup, Cyrillic, 20,000 letters, `1e1` and numbers of 20 digits each got a plain error, and ran nothing. The page fits a screen 390 pixels wide.

**Tests.** `test_an_undrain_says_what_is_still_drained_and_no_confirmation_outlasts_its_token`, and `test_explain_gives_numbers_and_answers_of_the_past`.
