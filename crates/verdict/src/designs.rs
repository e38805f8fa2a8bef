//! Which of several fabrics to buy for one load. `docs/designs.md` gives the rules.

use std::collections::BTreeSet;

use fabric_measure::phrases::listed;
use fabric_measure::text::{aligned_in_blocks, paragraph, printable};
use fabric_measure::units::Plain;
use fabric_scenario::{Bill, BillTotals, PriceKey};
use serde::Serialize;
use thousands::Separable;

use crate::scheme_words::caveats;
use crate::{Assessment, FailureCost, SchemeResult, Verdict, estimates_sentence};

/// One fabric, and how its schemes fared.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Design {
    /// Its name, which is also that of its folder.
    pub name: String,
    /// Whether some scheme [passes](crate::Grade::Passes).
    pub passes: bool,
    /// The cheapest scheme that does, or else the best. Among equally cheap ones, those on sale come first.
    pub scheme: String,
    /// Whether the hardware for that scheme is on sale.
    pub is_on_sale: bool,
    /// Its parts and their cost under that scheme.
    pub bill: Bill,
    /// The verdict on its own schemes.
    pub verdict: Verdict,
    /// The cheapest scheme that passes with hardware on sale, and the design's bill under that.
    #[serde(skip)]
    on_sale: Option<(String, Bill)>,
}

/// The verdict on several designs.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DesignVerdict {
    /// The answer in words.
    pub answer: String,
    /// The cheapest design that passes. There is none if a price that is missing could make it another.
    pub cheapest: Option<String>,
    /// The cheapest that passes with hardware that is on sale.
    pub cheapest_on_sale: Option<String>,
    /// What must be read with it.
    pub notes: Vec<String>,
    /// Those that pass and then the others, each from the cheapest.
    pub designs: Vec<Design>,
}

fn is_on_sale(result: &SchemeResult) -> bool {
    result.hardware.as_ref().is_none_or(|it| it.is_on_sale() && it.beyond_chip.is_empty())
}

impl Design {
    /// Chooses among the schemes that have one of these `bills`. Returns `None` if the `verdict` has none of them.
    pub fn new(name: &str, verdict: &Verdict, bills: &[(String, Bill)]) -> Option<Self> {
        let billed = |result: &SchemeResult| {
            let (scheme, bill) = bills.iter().find(|(scheme, _)| *scheme == result.scheme)?;
            Some((scheme, bill, is_on_sale(result)))
        };
        let key = |(_, bill, is_on_sale): &(_, &Bill, bool)| (bill.totals.cost, !is_on_sale);
        let cheaper = |best, next| if key(&next) < key(&best) { next } else { best };
        let passing = || verdict.passing().filter_map(billed);
        let on_sale = passing().filter(|&(.., is_on_sale)| is_on_sale).reduce(cheaper);
        let passing = passing().reduce(cheaper);
        let (scheme, bill, is_on_sale) =
            passing.or_else(|| verdict.schemes.iter().find_map(billed))?;
        Some(Self {
            name: name.to_owned(),
            passes: passing.is_some(),
            scheme: scheme.clone(),
            is_on_sale,
            bill: bill.clone(),
            verdict: verdict.clone(),
            on_sale: on_sale.map(|(scheme, bill, _)| (scheme.clone(), bill.clone())),
        })
    }

    /// On how many seeds its scheme has a result.
    pub fn seed_count(&self) -> usize {
        self.result().seeds.len()
    }

    fn result(&self) -> &SchemeResult {
        let found = self.verdict.schemes.iter().find(|it| it.scheme == self.scheme);
        found.expect("the scheme was chosen from the verdict")
    }

    fn assessment_of(&self, asked: &Assessment) -> Option<&Assessment> {
        self.result().requirements.iter().find(|own| own.title() == asked.title())
    }

    /// Whether it does not pass, although some scheme has failed nothing.
    fn is_unsure(&self) -> bool {
        !self.passes && self.verdict.schemes.iter().any(|result| !result.has_failed)
    }

    fn cost(&self) -> Option<f64> {
        self.bill.totals.cost
    }

    fn failure_cost(&self) -> Option<&FailureCost> {
        self.verdict.failures.iter().find(|it| it.scheme == self.scheme)
    }

    fn money(&self, amount: f64) -> String {
        let decimals = if amount < 1000.0 && amount.fract() != 0.0 { 2 } else { 0 };
        let currency = self.bill.currency.as_ref().map(|it| format!(" {it}")).unwrap_or_default();
        format!("{amount:.decimals$}").separate_with_commas() + &printable(currency)
    }

    /// Returns the reasons not to take its pass or its failure at face value.
    fn reservations(&self) -> Vec<String> {
        let (result, statements) = (self.result(), &self.verdict.statements);
        let mut all = Vec::from_iter(self.verdict.scope.shortfall());
        if self.is_unsure() {
            all.push(format!("It may pass. {}", statements.answer));
        }
        all.extend(caveats(result).map(|it| format!("It {it}.")));
        all.extend(self.failure_cost().map(FailureCost::sentence));
        all.extend(statements.basis.clone());
        if self.passes {
            all.extend(
                [&statements.queue_limit, &statements.caution].into_iter().flatten().cloned(),
            );
            all.extend(result.hardware.as_ref().and_then(|it| it.chip_sentence(&self.scheme)));
        }
        all
    }
}

impl DesignVerdict {
    /// Judges the `designs`, which have the same load and requirements, and adds to the `notes`.
    pub fn of(mut designs: Vec<Design>, mut notes: Vec<String>) -> Self {
        let cost = |design: &Design| design.cost().unwrap_or(0.0);
        designs.sort_by(|a, b| b.passes.cmp(&a.passes).then(cost(a).total_cmp(&cost(b))));
        let cheapest = cheapest_of(
            designs.iter().filter(|it| it.passes).map(|it| (it.name.clone(), &it.bill)),
        );
        let on_sale = cheapest_of(designs.iter().filter_map(|design| {
            let (scheme, bill) = design.on_sale.as_ref()?;
            Some(((design, scheme, bill.totals.cost), bill))
        }));
        let cheapest_on_sale = on_sale.map(|(design, ..)| design.name.clone());
        let mut answer = answer(&designs);
        if let Some(first) = designs.first().filter(|it| it.passes && !it.is_on_sale) {
            answer += &format!(
                " The hardware that {} needs in {} is not on sale.",
                first.scheme, first.name
            );
            if let Some((design, scheme, cost)) = on_sale {
                let cost = cost.map(|it| format!(", for {}", design.money(it))).unwrap_or_default();
                answer += &format!(
                    " The cheapest that passes with hardware on sale is {}, under {scheme}{cost}.",
                    design.name
                );
            }
        }
        let engines = designs.iter().flat_map(|design| &design.verdict.engines).copied();
        answer.extend(estimates_sentence(engines).map(|sentence| format!(" {sentence}")));
        notes.extend(common_notes(&designs));
        notes.extend(reservations(&designs));
        Self { answer, cheapest, cheapest_on_sale, notes, designs }
    }

    /// Returns a table with a column for each design. The first row and the first column are headings.
    pub fn table(&self) -> Vec<Vec<String>> {
        let mut rows = Vec::new();
        let mut add = |title: &str, cell: &dyn Fn(&Design, BillTotals) -> Option<String>| {
            let cells = Vec::from_iter(self.designs.iter().map(|it| cell(it, it.bill.totals)));
            if cells.iter().any(Option::is_some) {
                let cells = cells.into_iter().map(|it| it.unwrap_or_else(|| "-".to_owned()));
                rows.push([printable(title)].into_iter().chain(cells).collect());
            }
        };
        add("", &|it, _| Some(it.name.clone()));
        add("Scheme", &|it, _| Some(it.scheme.clone()));
        add("Meets every requirement", &|it, _| {
            Some(
                if it.passes {
                    "yes"
                } else if it.is_unsure() {
                    "unsure"
                } else {
                    "NO"
                }
                .to_owned(),
            )
        });
        for asked in self.designs.first().into_iter().flat_map(|it| &it.result().requirements) {
            add(&format!("  {}", asked.title()), &|it, _| {
                let own = it.assessment_of(asked)?;
                Some(format!("{} {}", own.status.word(), own.figure()?))
            });
            add("", &|it, _| {
                let source = &it.assessment_of(asked)?.source;
                Some(format!("({})", source.basis_in_words(asked.requirement.metric)?))
            });
        }
        add("Switches", &|_, sum| Some(sum.switches.separate_with_commas()));
        add("Optics", &|_, sum| Some(sum.optics.separate_with_commas()));
        add("Cables", &|_, sum| Some(sum.cables.separate_with_commas()));
        add("NICs", &|_, sum| Some(sum.nics.separate_with_commas()));
        add("Power", &|_, sum| Some(format!("{:.2} kW", sum.watts? / 1e3)));
        add("Price of parts", &|it, sum| sum.energy.and(sum.price).map(|price| it.money(price)));
        add("Price of energy", &|it, sum| Some(it.money(sum.energy?)));
        add("Cost", &|it, sum| Some(it.money(sum.cost?)));
        add("GPU-hours lost a year", &|it, _| {
            Some(Plain(it.failure_cost()?.gpu_hours_per_year?).to_string())
        });
        rows
    }

    /// Returns the answer, the table and the notes for a terminal, with no final newline.
    pub fn text(&self) -> String {
        let table = aligned_in_blocks(&self.table()).join("\n");
        let notes = Vec::from_iter(self.notes.iter().map(|it| paragraph(&format!("Note: {it}"))));
        let answer = paragraph(&format!("Verdict: {}", self.answer));
        [answer, table, notes.join("\n")].join("\n\n").trim_end().to_owned()
    }
}

/// Returns the first of the `offers` that has the least cost. Unless it is alone, there is none if a missing price
/// could make it another.
fn cheapest_of<'a, T>(offers: impl Iterator<Item = (T, &'a Bill)>) -> Option<T> {
    let (offers, bills): (Vec<_>, Vec<_>) = offers.unzip();
    let cheaper = |best: (T, &'a Bill), next: (T, &'a Bill)| {
        if next.1.totals.cost < best.1.totals.cost { next } else { best }
    };
    let (offer, bill) = offers.into_iter().zip(bills.iter().copied()).reduce(cheaper)?;
    let is_sure = bill.totals.cost.is_some()
        && bills.iter().all(|it| bill.unpriced_excess_over(it).is_none());
    (is_sure || bills.len() == 1).then_some(offer)
}

/// The `designs` are in order.
fn answer(designs: &[Design]) -> String {
    let passing = Vec::from_iter(designs.iter().filter(|it| it.passes));
    let Some(first @ Design { name, scheme, .. }) = passing.first() else {
        return "No design is known to meet every requirement.".to_owned();
    };
    let meets = if designs.iter().any(Design::is_unsure) { "is known to meet" } else { "meets" };
    let Some(second) = passing.get(1) else {
        let cost =
            first.cost().map(|it| format!(" It costs {}.", first.money(it))).unwrap_or_default();
        return format!("Only {name} {meets} every requirement, under {scheme}.{cost}");
    };
    let Some((cost, next)) = first.cost().zip(second.cost()) else {
        let names = listed(passing.iter().map(|it| &it.name)).unwrap_or_default();
        return format!("{names} meet every requirement. Add your [prices] to find the cheapest.");
    };
    let unpriced =
        passing.iter().find_map(|it| Some((it, first.bill.unpriced_excess_over(&it.bill)?)));
    if let Some((other, (key, more))) = unpriced {
        let names = listed(passing.iter().map(|it| &it.name)).unwrap_or_default();
        return format!(
            "{names} meet every requirement. The priced parts of {name} cost least, {}, but it has {} more of the \
             parts that need `prices.{key}` than {}. Give that figure, which may be 0, to find the cheapest.",
            first.money(cost),
            more.separate_with_commas(),
            other.name
        );
    }
    let lead = match next > cost {
        true => format!("{} less than", first.money(next - cost)),
        false => "the same as".to_owned(),
    };
    format!(
        "{name} is the cheapest design that {meets} every requirement, under {scheme}. It costs {}, which is \
         {lead} {}.",
        first.money(cost),
        second.name
    )
}

fn common_notes(designs: &[Design]) -> Vec<String> {
    let mut notes = Vec::new();
    if designs.iter().all(|it| it.verdict.scope.requirements.is_empty()) {
        notes.push(
            "There are no [requirements], so every design that finishes the load passes."
                .to_owned(),
        );
    }
    if designs.iter().any(|it| it.passes && it.result().seeds.len() == 1) {
        notes.push("That is on one seed. Add `--seeds 5` before you rely on it.".to_owned());
    }
    if designs.iter().any(|it| it.result().seeds.len() > 1 && !it.result().requirements.is_empty())
    {
        notes.push("Each requirement has the figure of its worst seed.".to_owned());
    }
    notes.extend(note_on_omissions(&designs.iter().flat_map(|it| it.bill.omissions()).collect()));
    notes
}

/// Returns a sentence that names these [omissions](Bill::omissions) of some bills, if there are any.
pub fn note_on_omissions(keys: &BTreeSet<PriceKey>) -> Option<String> {
    let keys = listed(keys.iter().map(|key| format!("`{key}`")))?;
    Some(format!("The totals leave out what has no figure in [prices]: {keys}."))
}

/// Returns each reservation once, after the names of the designs that have it.
fn reservations(designs: &[Design]) -> Vec<String> {
    let all = itertools::Itertools::unique(designs.iter().flat_map(Design::reservations));
    let with_names = |text: String| {
        let names =
            designs.iter().filter(|it| it.reservations().contains(&text)).map(|it| &it.name);
        format!("{}: {text}", listed(names).unwrap_or_default())
    };
    all.map(with_names).collect()
}
