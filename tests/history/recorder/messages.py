"""Generates the classes for a file of api/, as an outside program would."""

import importlib.util
import subprocess
from pathlib import Path

API = Path(__file__).resolve().parents[3] / "api"


def generate(name, folder):
    subprocess.run(["protoc", "-I", API, f"--python_out={folder}", f"{name}.proto"], check=True)
    spec = importlib.util.spec_from_file_location(f"{name}_pb2", folder / f"{name}_pb2.py")
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module
