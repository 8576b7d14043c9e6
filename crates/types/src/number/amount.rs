//! Exact decimal amounts, so that a sum does not depend on the order in which increments arrive.

use std::fmt;
use std::ops::{Add, Sub};

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, ToPrimitive};
use serde::{Deserialize, Serialize};

/// Wider than any finite `long double` needs, and narrow enough that adding two amounts stays cheap.
const DECIMAL_PLACES_MAX: u64 = 5_200;

/// A decimal number of any size. Adding and subtracting never round or overflow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Stored", try_from = "Stored")]
pub struct Amount(Digits);

/// A value has exactly one form, so equal amounts compare and print the same.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Digits {
    Whole(i128),
    Decimal(Box<BigDecimal>),
}

#[derive(Serialize, Deserialize)]
enum Stored {
    Whole(i128),
    Decimal { places: i64, digits: Vec<u8> },
}

impl Amount {
    /// Nothing.
    pub const ZERO: Self = Self(Digits::Whole(0));

    /// The shortest decimal that reads back as `float`, or `None` if it is not finite.
    pub fn from_f64(float: f64) -> Option<Self> {
        const EXACT_WHOLE_MAX: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
        if float.fract() == 0.0 && float.abs() <= EXACT_WHOLE_MAX {
            return Some(Self::from(float as i64));
        }
        Self::parse(format!("{float:e}").as_bytes())
    }

    /// Reads decimal notation such as `-12`, `0.5` or `3e2`.
    pub fn parse(text: &[u8]) -> Option<Self> {
        if text.len() as u64 > DECIMAL_PLACES_MAX {
            return None;
        }
        let text = str::from_utf8(text).ok()?;
        if let Ok(whole) = text.parse() {
            return Some(Self(Digits::Whole(whole)));
        }
        // The standard library judges the syntax, because BigDecimal also takes forms such as `1_000`.
        text.parse::<f64>().ok()?;
        Self::bounded(text.parse().ok()?)
    }

    /// The amount, if it is whole and fits.
    pub fn to_i128(&self) -> Option<i128> {
        match self.0 {
            Digits::Whole(whole) => Some(whole),
            Digits::Decimal(_) => None,
        }
    }

    /// The nearest float, which is an infinity if the amount is too large.
    pub fn to_f64(&self) -> f64 {
        match &self.0 {
            Digits::Whole(whole) => *whole as f64,
            // Parsing rounds correctly, which BigDecimal's own conversion does not promise.
            Digits::Decimal(decimal) => decimal.to_scientific_notation().parse().expect("a decimal reads as a float"),
        }
    }

    fn bounded(decimal: BigDecimal) -> Option<Self> {
        (decimal.fractional_digit_count().unsigned_abs() <= DECIMAL_PLACES_MAX).then(|| Self::canonical(decimal))
    }

    pub(super) fn canonical(decimal: BigDecimal) -> Self {
        let decimal = decimal.normalized();
        let whole = (decimal.fractional_digit_count() <= 0).then(|| decimal.to_i128()).flatten();
        Self(whole.map_or_else(|| Digits::Decimal(Box::new(decimal)), Digits::Whole))
    }

    fn to_decimal(&self) -> BigDecimal {
        match &self.0 {
            Digits::Whole(whole) => BigDecimal::from(*whole),
            Digits::Decimal(decimal) => (**decimal).clone(),
        }
    }

    fn combine(
        &self,
        other: &Self,
        narrow: impl FnOnce(i128, i128) -> Option<i128>,
        wide: impl FnOnce(BigDecimal, BigDecimal) -> BigDecimal,
    ) -> Self {
        match self.to_i128().zip(other.to_i128()).and_then(|(left, right)| narrow(left, right)) {
            Some(whole) => Self(Digits::Whole(whole)),
            None => Self::canonical(wide(self.to_decimal(), other.to_decimal())),
        }
    }
}

impl Default for Amount {
    fn default() -> Self {
        Self::ZERO
    }
}

impl From<i64> for Amount {
    fn from(whole: i64) -> Self {
        Self(Digits::Whole(whole.into()))
    }
}

impl Add for &Amount {
    type Output = Amount;

    fn add(self, other: Self) -> Amount {
        self.combine(other, i128::checked_add, |left, right| left + right)
    }
}

impl Sub for &Amount {
    type Output = Amount;

    fn sub(self, other: Self) -> Amount {
        self.combine(other, i128::checked_sub, |left, right| left - right)
    }
}

impl std::iter::Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, |sum, amount| &sum + &amount)
    }
}

/// Plain notation with no exponent and no trailing zeros, as `INCRBYFLOAT` prints.
impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Digits::Whole(whole) => formatter.write_str(itoa::Buffer::new().format(*whole)),
            Digits::Decimal(decimal) => decimal.write_plain_string(formatter),
        }
    }
}

impl From<Amount> for Stored {
    fn from(amount: Amount) -> Self {
        match amount.0 {
            Digits::Whole(whole) => Self::Whole(whole),
            Digits::Decimal(decimal) => {
                let (digits, places) = decimal.into_bigint_and_scale();
                Self::Decimal { places, digits: digits.to_signed_bytes_le() }
            }
        }
    }
}

impl TryFrom<Stored> for Amount {
    type Error = &'static str;

    fn try_from(stored: Stored) -> Result<Self, Self::Error> {
        // A parsed amount is within the bound before its trailing zeros move into the exponent.
        const STORED_PLACES_MAX: u64 = 4 * DECIMAL_PLACES_MAX;
        match stored {
            Stored::Whole(whole) => Ok(Self(Digits::Whole(whole))),
            Stored::Decimal { places, digits }
                if places.unsigned_abs().max(digits.len() as u64) <= STORED_PLACES_MAX =>
            {
                Ok(Self::canonical(BigDecimal::new(BigInt::from_signed_bytes_le(&digits), places)))
            }
            Stored::Decimal { .. } => Err("an amount has too many digits"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn amount(text: &str) -> Amount {
        Amount::parse(text.as_bytes()).unwrap()
    }

    #[test]
    fn sums_are_exact_and_print_plainly() {
        assert_eq!((&amount("0.1") + &amount("0.2")).to_string(), "0.3");
        assert_eq!(&amount("1.50") + &amount("1.5"), Amount::from(3));
        assert_eq!((&amount("1e40") - &amount("1")).to_string(), "9".repeat(40));
        assert_eq!((&amount(&i128::MAX.to_string()) + &amount("1")).to_string(), (1_u128 << 127).to_string());
        assert_eq!(amount("-.5e-3").to_string(), "-0.0005");
    }

    #[test]
    fn only_decimal_notation_of_bounded_size_is_read() {
        for text in ["", "abc", "1_000", "inf", "nan", " 1", "0x10", "1e999999999", "1e-999999999"] {
            assert_eq!(Amount::parse(text.as_bytes()), None, "{text}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_float_survives_being_stored_as_a_difference(from: f64, to: f64) {
            let (start, end) = (Amount::from_f64(from).unwrap(), Amount::from_f64(to).unwrap());
            let stored = postcard::to_stdvec(&(&end - &start)).unwrap();
            prop_assert_eq!((&start + &postcard::from_bytes::<Amount>(&stored).unwrap()).to_f64(), to);
        }
    }
}
