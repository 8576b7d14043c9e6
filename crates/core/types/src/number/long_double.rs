//! The arithmetic of `INCRBYFLOAT`: Redis adds in the 80-bit `long double` of x86 and prints 17 places.
//!
//! It is done in software here, so that every cell gives the same digits on any processor.

use std::ops::{Add, Sub};

use bigdecimal::BigDecimal;
use bigdecimal::num_bigint::BigInt;
use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float, Round, Status};

use super::Amount;

const TEXT_BYTES_MAX: usize = 5 * 1024 - 1;
const PLACES_PRINTED: u32 = 17;

/// Only a sum of infinities is NaN.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct LongDouble(X87DoubleExtended);

impl LongDouble {
    /// Reads decimal or hexadecimal notation, or an infinity, as C's `strtold` does.
    pub(crate) fn parse(text: &[u8]) -> Option<Self> {
        Self::parse_narrow(text).or_else(|| Self::parse_any(text))
    }

    /// The usual case, with one division in place of the library's long arithmetic.
    fn parse_narrow(text: &[u8]) -> Option<Self> {
        // The quotient then has at least two bits more than are kept.
        const PLACES_MAX: u32 = 18;
        let (digits, places) = Amount::parse_narrow(text)?.to_narrow().filter(|(_, places)| *places <= PLACES_MAX)?;
        let shift = digits.unsigned_abs().leading_zeros() % u128::BITS;
        let (dividend, divisor) = (digits.unsigned_abs() << shift, 10_u128.pow(places));
        // The lowest bit notes a remainder, so that rounding can tell a tie from what is just above one.
        let quotient = (dividend / divisor) | u128::from(dividend % divisor != 0);
        let size = X87DoubleExtended::from_u128(quotient).value.scalbn(-shift.cast_signed());
        Some(Self(if digits < 0 { -size } else { size }))
    }

    fn parse_any(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() <= TEXT_BYTES_MAX)?.to_ascii_lowercase();
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(&text);
        if matches!(unsigned, "inf" | "infinity") {
            return Some(Self(if text.starts_with('-') { -X87DoubleExtended::INFINITY } else { Float::INFINITY }));
        }
        let text = match unsigned.strip_prefix("0x") {
            Some(digits) if !digits.contains('p') => format!("{text}p0"),
            Some(_) => text,
            // The library also takes a few forms that C does not, such as `1e`.
            None => text.parse::<f64>().is_ok_and(|float| !float.is_nan()).then_some(text)?,
        };
        let parsed = X87DoubleExtended::from_str_r(&text, Round::NearestTiesToEven).ok()?;
        let vanished = parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero();
        (!vanished && parsed.value.is_finite()).then_some(Self(parsed.value))
    }

    pub(crate) fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    pub(crate) fn finite_range() -> [Self; 2] {
        [-X87DoubleExtended::largest(), X87DoubleExtended::largest()].map(Self)
    }

    /// The number as Redis prints it, or `None` if it is not finite.
    pub(crate) fn printed(self) -> Option<Amount> {
        if !self.is_finite() {
            return None;
        }
        let mut exponent = 0;
        let precision = X87DoubleExtended::PRECISION as i32;
        let significand = self.0.frexp(&mut exponent).scalbn(precision).to_i128(128).value;
        Some(match u32::try_from(precision - exponent) {
            Ok(halvings) => {
                // 64 bits times 10^17 fit in 121, and with more halvings than that the result is zero anyway.
                let (scaled, halvings) = (significand * 10_i128.pow(PLACES_PRINTED), halvings.min(124));
                let (floor, twice_rest) = (scaled >> halvings, (scaled & ((1 << halvings) - 1)) * 2);
                // A tie goes to the even neighbour.
                Amount::narrow(floor + i128::from(twice_rest + (floor & 1) > 1 << halvings), PLACES_PRINTED)
            }
            Err(_) => Amount::wide(BigDecimal::from(BigInt::from(significand) << (exponent - precision))),
        })
    }
}

impl Add for LongDouble {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self((self.0 + other.0).value)
    }
}

impl Sub for LongDouble {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self((self.0 - other.0).value)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sum(left: &str, right: &str) -> Option<String> {
        let [left, right] = [left, right].map(|text| LongDouble::parse(text.as_bytes()).unwrap());
        (left + right).printed().map(|sum| sum.to_string())
    }

    #[test]
    fn sums_have_the_digits_that_redis_prints() {
        assert_eq!(sum("10.5", "0.1").unwrap(), "10.6");
        assert_eq!(sum("5.0e3", "0.1").unwrap(), "5000.10000000000000009");
        assert_eq!(sum("0x10", "1e30").unwrap(), "1000000000000000000024696061952");
        assert_eq!(sum("0", "-1e-30").unwrap(), "0");
        assert_eq!(sum("1", "-1").unwrap(), "0");
        assert_eq!(sum("1", "-INF"), None);
    }

    #[test]
    fn text_that_redis_refuses_is_refused() {
        for text in ["", " 1", "1 ", "nan", "1e", "1e5000", "1e-5000", "0x", "."] {
            assert!(LongDouble::parse(text.as_bytes()).is_none(), "{text}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 5_000, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn the_short_way_to_read_rounds_as_the_library_does(text in "-?[0-9]{1,18}(\\.[0-9]{0,18})?") {
            prop_assert_eq!(LongDouble::parse_narrow(text.as_bytes()).unwrap().0, LongDouble::parse_any(text.as_bytes()).unwrap().0);
        }
    }
}
