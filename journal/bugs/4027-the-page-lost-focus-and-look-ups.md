# 4027. The live page lost the focus and a look-up, and hid columns on a phone

**Found by** a model that used the page with a keyboard, and on a narrow screen.

| It showed | Cause | Fix |
|---|---|---|
| The focus went when the map emptied | The map was redrawn outside the function that keeps the focus | Every redraw goes through it |
| Or when the last drain went | A hidden element loses the focus, though it stays in the page | The focus first moves to the card above |
| A look-up was gone at the next replica | That is another site, and the address brought only the requests | It brings the fields too, and the page asks again once there is a leader. A look-up changes nothing, so a forged address does no harm |
| Tables gave no sign that they scroll | Phones draw no scroll bar | A shadow at the right edge, while columns lie beyond it |

**Tests.** `test_focus_outlasts_the_map_and_the_list_of_drains` and `test_a_look_up_is_still_shown_at_the_next_replica`, which fail without the fix. The shadow was checked on screenshots 375 pixels wide.
