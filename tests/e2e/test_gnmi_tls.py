"""Which certificates and handshakes pass between an agent and a device. Bug 4282."""

import socket
import ssl
import subprocess
from contextlib import closing, suppress
from types import SimpleNamespace

import grpc
import pytest
from gnmi_support import Device, make_certificates, restart_agent, write_devices
from live_support import wait_until
from test_gnmi_servers import MODEL, Server

# The certificate's common name, its alternative names, and the entry's server_name.
FITTING = [
    ("x", "IP:127.0.0.1", ""),
    ("x", "DNS:127.0.0.1", ""),
    ("x", "IP:::1", "::1"),
    ("x", "IP:::1", "[::1]:8080"),
    ("x", "DNS:other,DNS:OCS-1", "ocs-1"),
    ("x", "DNS:ocs-1", "ocs-1:8080"),
    ("x", "DNS:ocs-1.example.net", "ocs-1.example.net."),
    ("x", "DNS:ocs-1.example.net.", "ocs-1.example.net"),
    ("x", "DNS:*.example.net", "ocs-1.example.net"),
    ("x", "DNS:*.example.net", "ocs_1.example.net"),
    ("ocs-1", "", "ocs-1"),
    ("My Switch", "", "My Switch"),
    ("*.example.net", "", "ocs-1.example.net"),
]
UNFITTING = [
    ("x", "IP:127.0.0.2", ""),
    ("x", "DNS:*.0.0.1", ""),
    ("127.0.0.1", "", ""),
    ("x", "IP:127.0.0.1", "ocs-1"),
    ("x", "DNS:ocs-2.example.net", ".example.net"),
    ("x", "DNS:o*.example.net", "ocs.example.net"),
    ("x", "DNS:*.example.net", "example.net"),
    ("x", "DNS:*.example.net", "a.b.example.net"),
    ("x", "DNS:*.net", "example.net"),
    ("ocs-1", "DNS:ocs-2", "ocs-1"),
    ("ocs-1", "IP:127.0.0.2", "ocs-1"),
    ("ocs-1", "URI:urn:ocs", "ocs-1"),
    ("x/CN=ocs-1", "", "ocs-1"),
]


def issue(folder, name, signer, common_name, extension):
    (folder / "extension").write_text(extension)
    for command in (["req", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj",
                     f"/CN={common_name}", "-keyout", f"{name}.key", "-out", "request"],
                    ["x509", "-req", "-in", "request", "-CA", f"{signer}.pem", "-CAkey", f"{signer}.key",
                     "-extfile", "extension", "-out", f"{name}.pem"]):
        subprocess.run(["openssl", *command], cwd=folder, check=True, capture_output=True)


def make_authorities(folder):
    make_certificates(folder, "root", "stranger")
    for name in ("middle", "sibling"):
        issue(folder, name, "root", name, "basicConstraints=critical,CA:TRUE")


@pytest.fixture
def refusal(rig, tmp_path, capfd):
    """Starts an agent on a stock server with such a certificate. Returns its complaint, or nothing if it calls."""
    def attempt(common_name, alternatives, server_name, ca="root"):
        def settled():
            said.extend(line for line in capfd.readouterr().err.splitlines() if "no contact" in line
                        and server.address in line)
            return calls or said

        issue(tmp_path, "device", "middle", common_name,
              f"subjectAltName={alternatives}" if alternatives else "keyUsage=digitalSignature")
        key, own, middle = ((tmp_path / name).read_bytes() for name in ("device.key", "device.pem", "middle.pem"))
        calls, said = [], []
        with Server(tmp_path, credentials=grpc.ssl_server_credentials([(key, own + middle)])) as server:
            server.check = lambda call, request, context: calls.append(call)
            named = f'server_name = "{server_name}"\n' if server_name else ""
            write_devices(rig.folder, server, f'ca = "../{ca}.pem"\n{named}{MODEL}')
            restart_agent(rig)
            wait_until(settled)
        return "" if calls else said[0]

    make_authorities(tmp_path)
    return attempt


def test_a_certificate_that_bears_the_name_is_accepted(refusal):
    assert [(case, why) for case in FITTING if (why := refusal(*case))] == []


def test_a_certificate_for_another_name_is_refused(refusal):
    assert [case for case in UNFITTING if "certificate" not in refusal(*case)] == []


def test_a_refusal_says_which_names_the_certificate_has(refusal):
    assert "it is for ocs-2, 127.0.0.2, and not for ocs-1" in refusal("x", "DNS:ocs-2,IP:127.0.0.2", "ocs-1")
    assert "no DNS or IP entry in subjectAltName" in refusal("x", "email:ocs-1", "ocs-1")


def test_the_authority_may_be_any_in_the_chain_and_no_other(refusal):
    trusted = [ca for ca in ("root", "middle", "sibling", "stranger") if not refusal("x", "IP:127.0.0.1", "", ca)]
    assert trusted == ["root", "middle"]


def test_the_emulated_device_takes_an_intermediate_as_the_authority_of_agents(rig, binary, tmp_path, capfd):
    make_authorities(tmp_path)
    for name in ("device", "agent"):
        issue(tmp_path, name, "middle", name, "subjectAltName=IP:127.0.0.1")
    device = Device(binary, tmp_path)
    device.start("--cert", "device.pem", "--key", "device.key", "--ca", "middle.pem")
    try:
        write_devices(rig.folder, device,
                      'timeout_ms = 2000\nca = "../middle.pem"\ncert = "../agent.pem"\nkey = "../agent.key"')
        restart_agent(rig)
        wait_until(lambda: "is in contact" in capfd.readouterr().err)
    finally:
        device.kill()


@pytest.mark.parametrize("cipher, curve, protocol, name, speaks", [
    ("ECDHE-ECDSA-AES128-GCM-SHA256", "prime256v1", "h2", "ocs-1", True),
    ("ECDHE-ECDSA-AES128-GCM-SHA256", "prime256v1", "h2", "ocs-2", False),
    ("ECDHE-ECDSA-AES128-GCM-SHA256", "prime256v1", "http/1.1", "ocs-1", False),
    ("ECDHE-ECDSA-AES128-SHA", "prime256v1", "h2", "ocs-1", False),
    ("ECDHE-ECDSA-AES128-GCM-SHA256", "secp384r1", "h2", "ocs-1", False),
], ids=["good", "other_name", "no_http2", "weak_cipher", "other_curve"])
def test_the_agent_sends_nothing_after_a_handshake_that_falls_short(
        rig, tmp_path, cipher, curve, protocol, name, speaks):
    make_certificates(tmp_path, "device", known_as=f"DNS:{name}")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "device.pem", tmp_path / "device.key")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers(cipher)
    context.set_ecdh_curve(curve)
    context.set_alpn_protocols([protocol])
    asked_for, heard = [], b""
    context.sni_callback = lambda connection, wanted, context: asked_for.append(wanted)
    with closing(socket.create_server(("127.0.0.1", 0))) as listener:
        listener.settimeout(60)
        device = SimpleNamespace(address=f"127.0.0.1:{listener.getsockname()[1]}")
        write_devices(rig.folder, device, 'ca = "../device.pem"\nserver_name = "ocs-1"')
        restart_agent(rig)
        with listener.accept()[0] as plain, suppress(ssl.SSLError, ConnectionError):
            plain.settimeout(60)
            with context.wrap_socket(plain, server_side=True) as connection:
                heard = connection.recv(3)
    assert (asked_for, heard) == (["ocs-1"], b"PRI" if speaks else b"")
