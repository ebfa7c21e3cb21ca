// Any program may take a port that a replica has left. So a token goes only to one that shows that it has that
// replica's key, or that the browser checks by its certificate.
"use strict";

const PATIENCE_MS = 4000;

/** @type {(url: string, options?: RequestInit, patienceMs?: number) => Promise<Response>} */
// @ts-expect-error: TypeScript 4.8 is older than AbortSignal.timeout.
const ask = (url, options = {}, patienceMs = PATIENCE_MS) => fetch(url, { ...options, signal: AbortSignal.timeout(patienceMs) });

/** @type {(url: string) => boolean} */
const isCertified = (url) => url.startsWith("https:");

// Fails if nothing answers, or if it is too busy to.
/** @type {(url: string, id: number, trust: Trust) => Promise<boolean>} */
async function isReplica(url, id, { nonce, keys }) {
  const challenge = crypto.randomUUID();
  const response = await ask(`${url}/v1/proof?nonce=${nonce}&challenge=${challenge}`);
  if (response.status === 429) throw new Error("busy");
  const proofs = (await response.json().catch(() => null))?.proofs;
  const key = keys[id];
  if (key === undefined) return isCertified(url);
  if (!Array.isArray(proofs)) return false;
  const bytes = new TextEncoder();
  const signer = await crypto.subtle.importKey("raw", bytes.encode(key), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const expected = new Uint8Array(await crypto.subtle.sign("HMAC", signer, bytes.encode(challenge)));
  return proofs.includes([...expected].map((byte) => byte.toString(16).padStart(2, "0")).join(""));
}

// The address of the first that shows itself to be a replica, or null.
/** @type {(replicas: { id: number, url: string | null }[], trust: Trust) => Promise<string | null>} */
async function firstReplica(replicas, trust) {
  const answers = replicas.map(({ id, url }) => url !== null && isReplica(url, id, trust).catch(() => false));
  for (const [i, answer] of answers.entries()) {
    if (await answer) return replicas[i].url;
  }
  return null;
}
