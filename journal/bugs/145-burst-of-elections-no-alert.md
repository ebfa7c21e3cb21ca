# 145. A burst of elections raised no alert

**Found by** a model that tested the clients and connectors.

## How it showed

Eight terms in 6 s never fired `HeliostatFrequentElections`.

## Cause

The rule counted scrapes whose value differed, and not terms.

## Fix

It subtracts the lowest term of the last 10 minutes from the present one. Each is the highest of any replica, so that one which starts empty counts for nothing.

## Cost

None.

## Test

The last case of `tests/e2e/alerts_test.yml`.
