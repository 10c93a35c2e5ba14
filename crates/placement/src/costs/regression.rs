//! Non-negative least squares over a fading window, pulled toward a prior.
//!
//! Each input is a count that is already multiplied by its prior weight, so the prior says that all
//! coefficients are equal. It says nothing of their common size, which is the speed of the machine.
//! A coefficient that the samples can't tell apart from the others stays near that common size.

/// How hard the prior pulls. The samples decide a coefficient once its input varies by itself by
/// more than the square root of this, as a part of all inputs. Measured: `journal/move-price.md`.
const PRIOR_STRENGTH: f64 = 3e-3;
/// Passes of coordinate descent for one fit, which starts from the last. Guessed.
const PASSES: usize = 200;

#[derive(Debug)]
pub(super) struct Regression<const INPUTS: usize> {
    /// The normal equations. A sample's variance is taken to be in proportion to its size.
    products: [[f64; INPUTS]; INPUTS],
    targets: [f64; INPUTS],
    input_totals: [f64; INPUTS],
    output_total: f64,
    /// The last fit, in multiples of the common size.
    factors: [f64; INPUTS],
}

impl<const INPUTS: usize> Default for Regression<INPUTS> {
    fn default() -> Self {
        Self {
            products: [[0.0; INPUTS]; INPUTS],
            targets: [0.0; INPUTS],
            input_totals: [0.0; INPUTS],
            output_total: 0.0,
            factors: [1.0; INPUTS],
        }
    }
}

impl<const INPUTS: usize> Regression<INPUTS> {
    pub fn add(&mut self, inputs: [f64; INPUTS], output: f64) {
        let size = inputs.iter().sum::<f64>().max(1.0);
        for (row, &input) in inputs.iter().enumerate() {
            for (product, other) in self.products[row].iter_mut().zip(inputs) {
                *product += input * other / size;
            }
            self.targets[row] += input * output / size;
            self.input_totals[row] += input;
        }
        self.output_total += output;
    }

    /// Multiplies the weight of all samples so far by `kept`.
    pub fn fade(&mut self, kept: f64) {
        let sums = self.products.iter_mut().flatten().chain(&mut self.targets);
        sums.chain(&mut self.input_totals).for_each(|sum| *sum *= kept);
        self.output_total *= kept;
    }

    /// The sum of each input over the window.
    pub fn input_totals(&self) -> &[f64; INPUTS] {
        &self.input_totals
    }

    /// The output for one unit of each input; none if the window is empty.
    pub fn fit(&mut self) -> Option<[f64; INPUTS]> {
        let size: f64 = self.input_totals.iter().sum();
        if size < 1.0 || self.output_total < 1.0 {
            return None;
        }
        let (common, pull) = (self.output_total / size, PRIOR_STRENGTH * size);
        for _ in 0..PASSES {
            for (row, products) in self.products.iter().enumerate() {
                let fitted: f64 = products.iter().zip(self.factors).map(|(a, b)| a * b).sum();
                let factor = &mut self.factors[row];
                let slope = self.targets[row] / common - fitted + pull * (1.0 - *factor);
                *factor = (*factor + slope / (products[row] + pull)).max(0.0);
            }
        }
        Some(self.factors.map(|factor| factor * common))
    }
}
