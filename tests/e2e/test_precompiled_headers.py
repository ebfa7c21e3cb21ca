"""Precompiled headers and the compiler's cache, together, on a project of one source."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

pytestmark = pytest.mark.offline

CMAKE = Path(__file__).resolve().parents[2] / "cmake"
FILES = {
    "CMakeLists.txt": f"""cmake_minimum_required(VERSION 3.25)
project(small LANGUAGES CXX)
include("{CMAKE}/toolchain.cmake")
include("{CMAKE}/precompiled_headers.cmake")
find_package(Boost REQUIRED)
find_package(fmt REQUIRED)
add_subdirectory(src)
heliostat_precompile_headers()
""",
    "src/CMakeLists.txt": """add_executable(small main.cpp)
target_include_directories(small PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(small PRIVATE Boost::headers fmt::fmt)
""",
}


def test_a_header_whose_comment_changed_still_builds(tmp_path):
    """ccache ignores comments, but `#pragma once` knows a precompiled header's files by their whole content."""
    cache = os.environ | {"CCACHE_DIR": str(tmp_path / "cache"), "CCACHE_BASEDIR": str(tmp_path)}
    for status in range(2):
        sources = {"src/base/ids.h": f"#pragma once\nstruct Id {{ int value = 0; }};  // Edit {status}.\n",
                   "src/main.cpp": f'#include "base/ids.h"\nint main() {{ return Id().value + {status}; }}\n'}
        for path, text in (FILES | sources).items():
            (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / path).write_text(text)
        subprocess.run(["cmake", "-S", tmp_path, "-B", tmp_path / "build", "-G", "Ninja"], check=True)
        time.sleep(1.1)  # ccache keeps nothing that reads a file which changed in the present second.
        subprocess.run(["ninja", "-C", tmp_path / "build"], env=cache, check=True)
        assert list((tmp_path / "build").rglob("*.gch"))
        assert subprocess.run([tmp_path / "build/small"]).returncode == status
        shutil.rmtree(tmp_path / "build")
