//! Addition and subtraction that panic instead of wrapping, in release builds too.
//!
//! A count of bytes that went below zero would become a huge one, and the run would go on to a wrong
//! answer. The engine catches the panic, and ends the run as incomplete.

/// Implements `+`, `+=`, `-`, `-=` and `Sum` for a tuple struct around a `u64` of this `$unit`.
macro_rules! checked_arithmetic {
    ($type:ident, $unit:literal) => {
        impl std::ops::Add for $type {
            type Output = Self;

            #[inline(always)]
            #[track_caller]
            fn add(self, other: Self) -> Self {
                match self.0.checked_add(other.0) {
                    Some(sum) => Self(sum),
                    None => $crate::units::checked::overflowed($unit),
                }
            }
        }

        impl std::ops::Sub for $type {
            type Output = Self;

            #[inline(always)]
            #[track_caller]
            fn sub(self, other: Self) -> Self {
                match self.0.checked_sub(other.0) {
                    Some(difference) => Self(difference),
                    None => $crate::units::checked::went_negative($unit),
                }
            }
        }

        impl std::ops::AddAssign for $type {
            #[inline(always)]
            #[track_caller]
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl std::ops::SubAssign for $type {
            #[inline(always)]
            #[track_caller]
            fn sub_assign(&mut self, other: Self) {
                *self = *self - other;
            }
        }

        impl std::iter::Sum for $type {
            #[inline]
            fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
                terms.fold(Self(0), std::ops::Add::add)
            }
        }
    };
}
pub(super) use checked_arithmetic;

#[cold]
#[inline(never)]
#[track_caller]
pub(super) fn overflowed(unit: &str) -> ! {
    let place = std::panic::Location::caller();
    panic!("a count of {unit} overflowed, at {place}")
}

#[cold]
#[inline(never)]
#[track_caller]
pub(super) fn went_negative(unit: &str) -> ! {
    let place = std::panic::Location::caller();
    panic!("a count of {unit} went below zero, at {place}")
}

#[cfg(test)]
mod tests {
    use crate::units::{Bytes, Duration};

    // Tests are built with overflow checks, which would panic anyway. So these tests require the
    // message of this module's own check.

    #[test]
    #[should_panic(expected = "a count of bytes went below zero")]
    fn bytes_cannot_go_below_zero() {
        let mut held = Bytes(1);
        held -= Bytes(2);
    }

    #[test]
    #[should_panic(expected = "a count of bytes overflowed")]
    fn a_sum_of_bytes_cannot_wrap() {
        _ = [Bytes(u64::MAX), Bytes(1)].into_iter().sum::<Bytes>();
    }

    #[test]
    #[should_panic(expected = "a count of picoseconds went below zero")]
    fn a_duration_cannot_go_below_zero() {
        _ = Duration::from_nanos(1) - Duration::from_nanos(2);
    }
}
