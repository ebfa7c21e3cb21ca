# 3154. A host left a silent gateway late

**Found by** a model that read the cost of [bug 761](761-an-overwhelmed-emulation.md)'s fix against promise 3.

**How it showed.** By reading, and then in a unit test. If the other gateway's answer took over two heartbeats, a host stayed with a silent one for up to 750 ms after it had noticed the silence.
It had no path meanwhile, though only one node had failed and a working gateway had answered.

**Cause.** To stop the moves of an overloaded cluster, a late answer counted only once the doubt had lasted four times its lateness. That held for the first silence too, with no sign of overload but one slow answer.

**Fix.** Any answer to a question that was asked during the doubt wins at once. Only a move on a late answer makes the host wary, and it then follows the old rule until 8 s pass with no doubt.

**Cost.** Under overload a host makes one more move for each switch.

**Tests.** `GatewayChoice.LeavesASilentGatewayOnTheFirstAnswerHoweverSlow` and `DoesSoAgainOnceOverloadHasPassed` were seen to fail first. The limit of five moves is unchanged.

## What was left

- A wary host still leaves a second silent gateway late, if the others are slow again. It cannot tell that from overload, in which it must not keep moving. `GatewayChoice.DoesSoTwiceInARow` is expected to fail.
- A host dials another gateway only once its own has failed. On one core with 14 busy loops, it moved 240 to 320 ms after it saw its gateway die, and after 20 to 30 ms if it was still connected to the other.
  If most hosts depend on that gateway, the run reports promise 3 broken, and rightly. A standing second connection would shorten this. I did not build it, since it doubles the handshakes and the gateways' heartbeats of a crowded start.

## Another try at the second silence

A gateway that is left under overload is heard again, and one that has failed is not. So I made a host wary only once a gateway that it had left had spoken. It then left a second silent gateway on time.
But in the overload of `StopsMovingWhenEveryGatewayIsSlow`, it went round all the gateways first:

| Gateways | Moves as it is | Moves with that rule |
|---|---|---|
| 3 | 1 | 2 |
| 8 | 1 | 7 |
| 16 | 1 | 15 |

That is the storm of bug 761, which costs more than 750 ms in a double fault. It was not kept.

**Cost of this last try.** None, as nothing was changed and that part is open.

## The fix

A host now keeps [several gateways connected](../two-gateways.md), and judges each against the others' answers. So it needs no handshake to leave one, and no wariness to stay under overload.

**Tests.** `FailingGateways.ADeadGatewayIsLeftWithNoHandshake` and `EachSilentGatewayInARowIsLeftAsSoonThoughTheOthersAreSlow` replace those above, with the class that they tested.
