"""Passes the replicas' connections on, as slowly as it is told. links.py runs it, in a process of its own.

It reads a JSON list of [replica, peer, host, port], and prints the port that it has opened for each. Every later line
lists the bad links, as [one, other, delay in seconds, share of the data that waits as after a loss, whether cut].
"""

import asyncio
import contextlib
import json
import os
import random
import sys

RESEND_S = 0.012


class Relay:
    def __init__(self):
        self.bad = {}

    async def open(self, replica, peer, host, port):
        link = frozenset((replica, peer))

        async def serve(*near):
            with contextlib.suppress(OSError), contextlib.closing(near[1]):
                far = await asyncio.open_connection(host, port)
                await asyncio.gather(self.carry(link, near[0], far[1]), self.carry(link, far[0], near[1]))

        server = await asyncio.start_server(serve, host, 0)
        return server.sockets[0].getsockname()[1]

    async def carry(self, link, reader, writer):
        waiting = asyncio.Queue()
        delivery = asyncio.create_task(self.deliver(link, waiting, writer))
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                delay, loss, _ = self.bad.get(link, (0, 0, False))
                delay += RESEND_S * (random.random() < loss)
                waiting.put_nowait((asyncio.get_running_loop().time() + delay, data))
        waiting.put_nowait((0, b""))
        await delivery

    async def deliver(self, link, waiting, writer):
        with contextlib.closing(writer):
            while (item := await waiting.get())[1] and not writer.is_closing():
                if (left := item[0] - asyncio.get_running_loop().time()) > 0:
                    await asyncio.sleep(left)
                while self.bad.get(link, (0, 0, False))[2]:
                    await asyncio.sleep(0.005)
                writer.write(item[1])


async def main():
    # It stands for a network. If it had to wait its turn on a crowded machine, every link would be bad for good.
    with contextlib.suppress(PermissionError):
        os.nice(-15)
    relay = Relay()
    print(json.dumps([await relay.open(*link) for link in json.loads(sys.stdin.readline())]), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        relay.bad = {frozenset(link[:2]): link[2:] for link in json.loads(line)}


if __name__ == "__main__":
    asyncio.run(main())
