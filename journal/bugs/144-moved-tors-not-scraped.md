# 144. Prometheus could scrape no Linux ToR

**Found by** a model that tested the clients and connectors.

## How it showed

The manual has each ToR's `host` edited after `cluster init`. Every one of them was then down in Prometheus, with a certificate that named another address.

## Cause

Certificates name the host of the first placement, and the authority's key is not kept, so none can be signed again.

## Fix

The configuration checks the name `localhost`, which every certificate of the cluster has. It still accepts only this cluster's authority, and the token that it shows is one that every process holds.
A browser still checks the host, so it warns at the page of a controller that was moved.

## Cost

Run `cluster prometheus` again to get the new line.

## Test

`test_prometheus_is_told_a_name_that_a_moved_process_still_has`.
