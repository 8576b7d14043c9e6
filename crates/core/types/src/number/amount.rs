//! Exact decimal amounts, so that a sum does not depend on the order in which increments arrive.

use std::fmt;
use std::io::Write;
use std::ops::{Add, Sub};

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, ToPrimitive};
use serde::{Deserialize, Serialize};

use crate::payload::Buffer;

/// Wider than any finite `long double` needs, and narrow enough that adding two amounts stays cheap.
const DECIMAL_PLACES_MAX: u64 = 5_200;

/// Ten to this power still fits in 128 bits.
const NARROW_PLACES_MAX: u32 = 38;

/// Every whole number up to this is a float.
const EXACT_FLOAT_MAX: u64 = 1 << f64::MANTISSA_DIGITS;

/// A decimal number of any size. Adding and subtracting never round or overflow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Stored", try_from = "Stored")]
pub struct Amount(Digits);

/// A value has exactly one form, so equal amounts compare and print the same.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Digits {
    /// `digits` divided by ten to the power of `places`, with as few places as possible. It needs no allocation.
    Narrow { digits: i128, places: u32 },
    /// Whatever is not narrow.
    Wide(Box<BigDecimal>),
}

#[derive(Serialize, Deserialize)]
enum Stored {
    Whole(i128),
    Wide { places: i64, digits: Vec<u8> },
    Narrow { digits: i128, places: u32 },
}

impl Amount {
    /// Nothing.
    pub const ZERO: Self = Self(Digits::Narrow { digits: 0, places: 0 });

    /// The shortest decimal that reads back as `float`, or `None` if it is not finite.
    pub fn from_f64(float: f64) -> Option<Self> {
        let whole = float as i64;
        if whole as f64 == float && whole.unsigned_abs() <= EXACT_FLOAT_MAX {
            return Some(Self::from(whole));
        }
        Self::parse(ryu::Buffer::new().format(float).as_bytes())
    }

    /// Reads decimal notation such as `-12`, `0.5` or `3e2`.
    pub fn parse(text: &[u8]) -> Option<Self> {
        if let Some(narrow) = Self::parse_narrow(text) {
            return Some(narrow);
        }
        let text = str::from_utf8(text).ok().filter(|text| text.len() as u64 <= DECIMAL_PLACES_MAX)?;
        // The standard library judges the syntax, because BigDecimal also takes forms such as `1_000`.
        text.parse::<f64>().ok()?;
        let decimal: BigDecimal = text.parse().ok()?;
        (decimal.fractional_digit_count().unsigned_abs() <= DECIMAL_PLACES_MAX).then(|| Self::wide(decimal))
    }

    /// Reads the usual case: few digits, and no exponent.
    pub(super) fn parse_narrow(text: &[u8]) -> Option<Self> {
        let (sign, text) = text.strip_prefix(b"-").map_or((1, text), |rest| (-1, rest));
        let (whole, fraction) = text.split_at(text.iter().position(|byte| *byte == b'.').unwrap_or(text.len()));
        let fraction = fraction.get(1..).unwrap_or_default();
        if whole.is_empty() || text.len() > NARROW_PLACES_MAX as usize {
            return None;
        }
        let push = |digits: i128, byte: &u8| byte.is_ascii_digit().then(|| digits * 10 + i128::from(byte - b'0'));
        Some(Self::narrow(sign * whole.iter().chain(fraction).try_fold(0, push)?, fraction.len() as u32))
    }

    /// The amount, if it is whole and fits.
    pub fn to_i128(&self) -> Option<i128> {
        self.to_narrow().and_then(|(digits, places)| (places == 0).then_some(digits))
    }

    /// The nearest float, which is an infinity if the amount is too large.
    pub fn to_f64(&self) -> f64 {
        const EXACT_POWER_MAX: u32 = 18;
        let mut text = Buffer::new();
        let written = match &self.0 {
            // One division of two exact floats rounds correctly.
            &Digits::Narrow { digits, places }
                if digits.unsigned_abs() <= EXACT_FLOAT_MAX.into() && places <= EXACT_POWER_MAX =>
            {
                return digits as i64 as f64 / 10_i64.pow(places) as f64;
            }
            // So does parsing, which BigDecimal's own conversion does not promise.
            Digits::Narrow { digits, places } => write!(text, "{digits}e-{places}"),
            Digits::Wide(decimal) => text.write_all(decimal.to_scientific_notation().as_bytes()),
        };
        written.ok().and_then(|()| str::from_utf8(&text).ok()?.parse().ok()).expect("a decimal reads as a float")
    }

    /// Its digits and decimal places, if it is narrow.
    pub(super) fn to_narrow(&self) -> Option<(i128, u32)> {
        match self.0 {
            Digits::Narrow { digits, places } => Some((digits, places)),
            Digits::Wide(_) => None,
        }
    }

    pub(super) fn narrow(mut digits: i128, mut places: u32) -> Self {
        // An odd number is ruled out without a slow 128-bit division.
        while places > 0 && digits % 2 == 0 && digits % 5 == 0 {
            (digits, places) = (digits / 10, places - 1);
        }
        Self(Digits::Narrow { digits, places })
    }

    pub(super) fn wide(decimal: BigDecimal) -> Self {
        let decimal = decimal.normalized();
        let narrow = match u32::try_from(decimal.fractional_digit_count()) {
            Ok(places @ ..=NARROW_PLACES_MAX) => decimal.as_bigint_and_scale().0.to_i128().zip(Some(places)),
            Ok(_) => None,
            Err(_) => decimal.to_i128().zip(Some(0)),
        };
        narrow.map_or_else(|| Self(Digits::Wide(Box::new(decimal))), |(digits, places)| Self::narrow(digits, places))
    }

    fn to_decimal(&self) -> BigDecimal {
        match &self.0 {
            Digits::Narrow { digits, places } => BigDecimal::new((*digits).into(), (*places).into()),
            Digits::Wide(decimal) => (**decimal).clone(),
        }
    }

    fn combine(
        &self,
        other: &Self,
        narrow: impl FnOnce(i128, i128) -> Option<i128>,
        wide: impl FnOnce(BigDecimal, BigDecimal) -> BigDecimal,
    ) -> Self {
        let result = self.to_narrow().zip(other.to_narrow()).and_then(|(left, right)| {
            let places = left.1.max(right.1);
            let aligned = |(digits, own): (i128, u32)| {
                if own == places { Some(digits) } else { digits.checked_mul(10_i128.pow(places - own)) }
            };
            Some(Self::narrow(narrow(aligned(left)?, aligned(right)?)?, places))
        });
        result.unwrap_or_else(|| Self::wide(wide(self.to_decimal(), other.to_decimal())))
    }
}

impl Amount {
    pub(crate) fn whole(digits: i128) -> Self {
        Self::narrow(digits, 0)
    }
}

impl Default for Amount {
    fn default() -> Self {
        Self::ZERO
    }
}

impl From<i64> for Amount {
    fn from(whole: i64) -> Self {
        Self::narrow(whole.into(), 0)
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
        let Some((digits, places)) = self.to_narrow() else { return self.to_decimal().write_plain_string(formatter) };
        let (mut buffer, places) = (itoa::Buffer::new(), places as usize);
        let text = buffer.format(digits.unsigned_abs());
        let (whole, fraction) = text.split_at(text.len().saturating_sub(places));
        write!(formatter, "{}{whole:0>1}", if digits < 0 { "-" } else { "" })?;
        if places == 0 { Ok(()) } else { write!(formatter, ".{fraction:0>places$}") }
    }
}

impl From<Amount> for Stored {
    fn from(amount: Amount) -> Self {
        match amount.0 {
            Digits::Narrow { digits, places: 0 } => Self::Whole(digits),
            Digits::Narrow { digits, places } => Self::Narrow { digits, places },
            Digits::Wide(decimal) => {
                let (digits, places) = decimal.into_bigint_and_scale();
                Self::Wide { places, digits: digits.to_signed_bytes_le() }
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
            Stored::Whole(digits) => Ok(Self::narrow(digits, 0)),
            Stored::Narrow { digits, places } if places <= NARROW_PLACES_MAX => Ok(Self::narrow(digits, places)),
            Stored::Wide { places, digits } if places.unsigned_abs().max(digits.len() as u64) <= STORED_PLACES_MAX => {
                Ok(Self::wide(BigDecimal::new(BigInt::from_signed_bytes_le(&digits), places)))
            }
            _ => Err("an amount has too many digits"),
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
        fn narrow_amounts_agree_with_big_decimals(texts in ["-?[0-9]{1,25}(\\.[0-9]{0,25})?"; 2]) {
            let [left, right] = texts.each_ref().map(|text| text.parse::<BigDecimal>().unwrap());
            let (expected, sum) = ((left + right).normalized(), &amount(&texts[0]) + &amount(&texts[1]));
            prop_assert_eq!(sum.to_string(), expected.to_plain_string());
            prop_assert_eq!(sum.to_f64(), expected.to_plain_string().parse::<f64>().unwrap());
            prop_assert_eq!(sum, Amount::wide(expected));
        }

        #[test]
        fn a_float_survives_being_stored_as_a_difference(from: f64, to: f64) {
            let (start, end) = (Amount::from_f64(from).unwrap(), Amount::from_f64(to).unwrap());
            let stored = postcard::to_stdvec(&(&end - &start)).unwrap();
            prop_assert_eq!((&start + &postcard::from_bytes::<Amount>(&stored).unwrap()).to_f64(), to);
        }
    }
}
