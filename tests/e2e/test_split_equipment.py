"""`cluster split` refuses equipment files with which some process could not start."""

from live_support import write_inputs


def test_it_names_a_missing_device_and_a_socket_that_two_tors_share(heliostat, tmp_path):
    def split(spines, socket, status):
        (tmp_path / "c/devices.toml").write_text("version = 1\n" + "".join(
            f'[[device]]\nspine = {spine}\naddress = "127.0.0.1:{spine}"\n' for spine in spines))
        (tmp_path / "c/tors.toml").write_text("version = 1\n" + "".join(
            f'[[tor]]\nid = {tor}\nsocket = "{socket.format(tor)}"\n' for tor in range(16)))
        return heliostat("cluster", "split", "--cluster", "c", status=status).stderr

    write_inputs(tmp_path, 1)
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{last}\n" for last in range(1, 9)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--cluster", "c", "--no-emulation", "--tor-hosts", 16)
    split([6, 7], "{}.sock", 0)
    assert "lists no device for spine 7" in split([6], "{}.sock", 2)
    assert "a socket of its own" in split([6, 7], "agent.sock", 2)
