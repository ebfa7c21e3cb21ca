# What a job scheduler needs

## The problem

A scheduler could not ask whether a job would fit, send JSON, or make a client from a description. Any reserver could take priority 1,000,000 for a year. Only the chosen designs were built.

## Dry runs

Other dry runs copy the leader's situation to the client, and run a planner there. A reservation's answer comes from the leader's own search instead, which then proposes nothing.
So it has the real request's checks, limits and choice of victims, with no second copy of them. It also takes its turn at the one search that runs at a time, and so can delay a real request.
It does not say how long the circuits would take to light.

The flag is on the request and not in `Reserve`, whose bytes make a request's identity. A dry run gets a fresh id, or it would pass for the repeat of a request that had committed.

## Limits

They are part of the named credential, so rotation, snapshots, backups and restores carry them with no new code. Circuits count over all of an owner's jobs, since a limit for each job is passed by naming more jobs.
A job that stands is renewed even beyond a lower limit of circuits. A reserver without limits stays unlimited, as the examples of 0.8.0 rely on.

## JSON

A JSON body is turned into the address's parameters and a CSV file, so one reader checks both forms. The cost is that errors name a line and not an index.
nlohmann's parser with a callback searches the enclosing array after each object, which is quadratic. So one pass checks depth and repeated names and keeps nothing, and a second builds the value.

## The OpenAPI file

It is written by hand. Generating it from the routes would have needed types and descriptions in the server that nothing else uses.
A test compares its requests and parameters with those that the server's own errors list, and validates one real answer to every request. No client generator has been run on it.
