"""Prints lower bounds of the probability that one tuple detects a loss, whatever the provider chooses to lose.

Each of `layer_count` layers is an independent uniform partition of `row_count` rows into bands of `width`. Both bounds
are union bounds that fail for at most one file in 2^40. journal/short-proofs.md derives them.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import comb, exp, expm1, lgamma, log, log1p

LOST_FRACTIONS = [0.01, 0.02, 0.05, 0.1, 0.3, 0.5]


def minimize_function(
    function: Callable[[list[float]], float], start: list[float]
) -> float:
    """Searches along each coordinate. Every point gives a valid bound, so a local minimum is safe."""
    point, value, step = start, function(start), 1.0
    while step > 0.002:
        moves = [(axis, sign * step) for axis in range(len(point)) for sign in (-1, 1)]
        points = [
            [x + offset * (axis == index) for index, x in enumerate(point)]
            for axis, offset in moves
        ]
        best_value, best_point = min(
            (function(other), other) for other in points if max(map(abs, other)) < 16
        )
        if best_value < value - 1e-6:
            point, value = best_point, best_value
        else:
            step /= 2
    return value


def compute_entropy(fraction: float) -> float:
    return -sum(part * log(part) for part in (fraction, 1 - fraction) if part > 0)


def compute_log_odds(fraction: float) -> float:
    clamped = min(max(fraction, 1e-6), 1 - 1e-6)
    return log(clamped / (1 - clamped))


@dataclass(frozen=True)
class Layout:
    width: int
    layer_count: int
    row_count: int

    def bound_band_mean(
        self, scores: list[float], marked_count: int, rate: float, log_odds: float
    ) -> float:
        """Bounds the mean of `scores[marked rows of the band]` over all bands, for every set of `marked_count` rows."""
        log_sets = (
            lgamma(self.row_count + 1)
            - lgamma(marked_count + 1)
            - lgamma(self.row_count - marked_count + 1)
        )
        exponents = [
            log(comb(self.width, n)) + n * log_odds + rate * score
            for n, score in enumerate(scores)
        ]
        largest = max(exponents)
        log_band_moment = largest + log(
            sum(exp(exponent - largest) for exponent in exponents)
        )
        band_count = self.row_count / self.width
        log_layer_moment = (
            band_count * log_band_moment - marked_count * log_odds - log_sets
        )
        margin = 40 * log(2) + log(self.row_count)
        return (log_sets + margin + self.layer_count * log_layer_moment) / (
            rate * self.layer_count * band_count
        )

    def bound_whole_rows(self, lost_count: int) -> float:
        """Bounds the detection of any loss of `lost_count` whole rows."""
        scores = [1.0] + [0.0] * self.width
        start = [0.0, compute_log_odds(lost_count / self.row_count)]
        return 1 - minimize_function(
            lambda point: self.bound_band_mean(
                scores, lost_count, exp(point[0]), point[1]
            ),
            start,
        )

    def bound_two_densities(
        self, marked_count: int, marked_density: float, other_density: float
    ) -> float:
        """Bounds the detection of any loss of `marked_density` of each of `marked_count` rows, and of `other_density`
        of each other row. It is the limit for rows with many units, which every layer shuffles uniformly."""
        densities = (marked_density, other_density)
        weights = (marked_count / self.row_count, 1 - marked_count / self.row_count)

        def bound_intact_fraction(point: list[float]) -> float:
            rate, unit_log_odds = min(exp(point[0]), 100), point[3:]
            costs = [log1p(exp(log_odds)) for log_odds in unit_log_odds]
            band_costs = [
                n * costs[0] + (self.width - n) * costs[1]
                for n in range(self.width + 1)
            ]
            scores = [log1p(expm1(rate) * exp(-cost)) for cost in band_costs]
            total = self.bound_band_mean(
                scores, marked_count, exp(point[1]) / rate, point[2]
            )
            for weight, density, cost, log_odds in zip(
                weights, densities, costs, unit_log_odds, strict=True
            ):
                divergence = cost - density * log_odds - compute_entropy(density)
                total += (
                    weight
                    * self.width
                    * (divergence + compute_entropy(density) / self.layer_count)
                )
            return total / rate

        start = [
            1.0,
            1.0,
            compute_log_odds(weights[0]),
            *map(compute_log_odds, densities),
        ]
        return 1 - minimize_function(bound_intact_fraction, start)

    def search_two_densities(
        self, lost_fraction: float
    ) -> tuple[float, int, float, float]:
        """Returns the least bound on a grid of losses with two densities, and the arguments of that loss."""
        results = []
        for marked_density in (
            lost_fraction + (1 - lost_fraction) * step / 10 for step in range(1, 11)
        ):
            for marked_share in (0.2, 0.4, 0.6, 0.8, 0.9, 1.0):
                marked_count = max(
                    1,
                    int(self.row_count * lost_fraction * marked_share / marked_density),
                )
                weight = marked_count / self.row_count
                other_density = max(
                    0, (lost_fraction - weight * marked_density) / (1 - weight)
                )
                loss = (marked_count, marked_density, other_density)
                results.append((self.bound_two_densities(*loss), *loss))
        return min(results)


def main() -> None:
    print("losses of", LOST_FRACTIONS)
    print(
        "8 samples",
        [round(100 * (1 - (1 - fraction) ** 8), 1) for fraction in LOST_FRACTIONS],
    )
    shapes = [
        (20, 20, 1300),
        (20, 20, 2560),
        (20, 16, 1300),
        (16, 16, 1296),
        (16, 16, 183120),
        (24, 12, 1296),
        (32, 8, 1280),
        (64, 8, 1280),
    ]
    for layout in (Layout(*shape) for shape in shapes):
        counts = [
            max(1, round(fraction * layout.row_count)) for fraction in LOST_FRACTIONS
        ]
        print(
            layout,
            "whole rows",
            [round(100 * layout.bound_whole_rows(count), 1) for count in counts],
        )
    for fraction in LOST_FRACTIONS:
        bound, marked_count, marked_density, other_density = Layout(
            20, 20, 1300
        ).search_two_densities(fraction)
        loss = f"{marked_density:.2f} of {marked_count} rows and {other_density:.3f} of the others"
        print(f"two densities, loss of {fraction}: {100 * bound:.1f}, for {loss}")


if __name__ == "__main__":
    main()
