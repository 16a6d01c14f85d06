"""A small interferometer, and the sky above it."""

import numpy as np
from numpy.typing import NDArray

ANTENNAS = 24
CHANNELS = 16
INTEGRATIONS = 40
FREQUENCIES_HZ = 1.4e9 + 1e6 * np.arange(CHANNELS)
DECLINATION = np.radians(60)
PIXEL = np.radians(5 / 3600)
# Pixels east and north of the centre, and janskys.
SOURCES = [(30, 12, 5.0), (-41, 55, 2.0), (8, -70, 1.0)]

FIRST, SECOND = np.triu_indices(ANTENNAS, 1)
POSITIONS_M = np.random.default_rng(1).normal(0, 400, (ANTENNAS, 3))
GAINS = np.exp(np.random.default_rng(2).normal(0, 1, (ANTENNAS, 2)) @ [0.1, 1j])
BASELINE_GAINS = (GAINS[FIRST] * GAINS[SECOND].conj())[:, None]


def seconds(scan: int, integration: int) -> float:
    return 120.0 * (scan * INTEGRATIONS + integration)


def uvw_m(time_s: float) -> NDArray[np.float64]:
    hour = 2 * np.pi * (time_s - 7200) / 86164
    east = [np.sin(hour), np.cos(hour), 0]
    towards = np.cos(DECLINATION) * np.array([np.cos(hour), -np.sin(hour), np.tan(DECLINATION)])
    axes = np.array([east, np.cross(towards, east), towards])
    return (POSITIONS_M[SECOND] - POSITIONS_M[FIRST]) @ axes.T


def visibilities(time_s: float) -> NDArray[np.complex128]:
    """What each baseline records in each channel, with its antennas' errors."""
    sky = np.zeros((len(FIRST), CHANNELS), complex)
    for east, north, flux in SOURCES:
        delay_s = uvw_m(time_s) @ [east * PIXEL, north * PIXEL, 0] / 299_792_458
        sky += flux * np.exp(2j * np.pi * np.outer(delay_s, FREQUENCIES_HZ))
    return sky * BASELINE_GAINS
