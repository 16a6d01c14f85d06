"""The three programs of the unattended night. Each reader checks each byte."""

from __future__ import annotations

import hashlib
import os
import sys
import time

SCAN_SECONDS = 4
CHUNKS_EACH = 4
PIECES = 8
FINDINGS = "UNATTENDED_FINDINGS"


def chunks_of(share: int) -> list[str]:
    return [f"{share * CHUNKS_EACH + number:03}" for number in range(CHUNKS_EACH)]


def sky(name: str) -> bytes:
    source = hashlib.shake_128(name.encode())
    return source.digest(200_000 + 2 * int.from_bytes(source.digest(2), "big"))


def calibrated(data: bytes) -> bytes:
    return data[::-1]


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def report(finding: str) -> None:
    with open(os.environ[FINDINGS], "a") as file:
        file.write(finding + "\n")


def is_committed(path: str) -> bool:
    try:
        return os.getxattr(path, "user.weir.state") == b"committed"
    except OSError:
        return False


def read(path: str, expected: bytes) -> bytes:
    with open(path, "rb") as file:
        data = file.read()
    if data != expected:
        report(f"{path} gave {len(data)} bytes, which are not the {len(expected)} written")
    return data


def write_once(path: str, data: bytes) -> None:
    was_committed = is_committed(path)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(data)
    if was_committed:
        report(f"{path} was written again after its match had succeeded")


def ingest(scan: str, share: str, start: str) -> None:
    """Writes its chunks side by side, over half of the scan. Prints its longest call."""
    longest, before = 0.0, time.monotonic()
    if before > float(start) + 4 * SCAN_SECONDS:
        sys.exit("the sky has moved on")

    def returned() -> None:
        nonlocal longest, before
        longest, before = max(longest, time.monotonic() - before), time.monotonic()

    os.makedirs(f"raw/{scan}", exist_ok=True)
    files = {}
    for chunk in chunks_of(int(share)):
        files[os.open(f"raw/{scan}/{chunk}.vis", os.O_WRONLY | os.O_CREAT, 0o644)] = sky(f"{scan}/{chunk}")
        returned()
    for piece in range(PIECES):
        time.sleep(max(0, float(start) + SCAN_SECONDS / 2 * piece / PIECES - time.monotonic()))
        before = time.monotonic()
        for file, data in files.items():
            rest = data[len(data) * piece // PIECES : len(data) * (piece + 1) // PIECES]
            while rest:
                rest = rest[os.write(file, rest) :]
            returned()
    for file in files:
        os.close(file)
        returned()
    print(f"{longest:.3f}")


def calibrate(scan: str, chunk: str) -> None:
    name = f"{scan}/{chunk}"
    write_once(f"cal/{name}.vis", calibrated(read(f"raw/{name}.vis", sky(name))))


def image(scan: str) -> None:
    names = [f"{scan}/{name.removesuffix('.vis')}" for name in sorted(os.listdir(f"cal/{scan}"))]
    lines = [f"{name} {digest(read(f'cal/{name}.vis', calibrated(sky(name))))}\n" for name in names]
    write_once(f"images/{scan}.fits", "".join(lines).encode())


if __name__ == "__main__":
    os.chdir(os.environ["WEIR_MOUNT"])
    step, *words = sys.argv[1:]
    if step == "ingest":
        ingest(*words)
    elif step == "calibrate":
        calibrate(*words)
    else:
        image(*words)
