"""The CPU topology that nova gives a VM, as in nova.virt.hardware.get_best_cpu_topology."""

from math import prod

PARTS = ("sockets", "cores", "threads")


def properties_for(seen: str, specs: dict[str, str], recorded: dict[str, str]) -> dict[str, str]:
    """None if the flavor and the recorded properties give it already: an image's topology outlasts a resize."""
    words = seen.split()
    if len(words) != len(PARTS) or not all(word.isdecimal() for word in words):
        return {}
    counts = [int(word) for word in words]
    if not _fits(counts, _numbers(specs, "hw:cpu_max_")):  # nova would refuse to start it.
        return {}
    if counts == _chosen(prod(counts), specs, recorded):
        return {}
    return {f"image_hw_cpu_{part}": word for part, word in zip(PARTS, words, strict=True)}


def _chosen(cpus: int, specs: dict[str, str], recorded: dict[str, str]) -> list[int]:
    both = zip(_numbers(recorded, "image_hw_cpu_max_"), _numbers(specs, "hw:cpu_max_"), strict=True)
    limits = [image or flavor for image, flavor in both]
    wanted, of_flavor = _numbers(recorded, "image_hw_cpu_"), _numbers(specs, "hw:cpu_")
    if not any(wanted) and _fits(of_flavor, limits):
        wanted = of_flavor

    def rank(counts: list[int]) -> tuple[int, int, int]:
        return sum(count == wish for count, wish in zip(counts, wanted, strict=True)), counts[0] * counts[1], counts[0]

    factors = [count for count in range(1, cpus + 1) if cpus % count == 0]
    possible = ([s, c, cpus // (s * c)] for s in factors for c in factors if cpus % (s * c) == 0)
    return max((counts for counts in possible if _fits(counts, limits)), key=rank, default=[])


def _numbers(settings: dict[str, str], prefix: str) -> list[int]:
    """0 for one that is not set."""
    words = (settings.get(prefix + part, "").strip() for part in PARTS)
    return [int(word) if word.isdecimal() else 0 for word in words]


def _fits(counts: list[int], limits: list[int]) -> bool:
    return all(not limit or count <= limit for count, limit in zip(counts, limits, strict=True))
