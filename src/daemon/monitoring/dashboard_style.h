#pragma once

#include <string_view>

namespace dodeca {

// A class that is named after a health or a node state sets --color.
inline constexpr std::string_view kDashboardStyle = R"css(
:root { color-scheme: light dark; --page: #f3f5f8; --card: #fff; --line: #dde2e9; --text: #1b2430;
  --muted: #5b6676; --green: #23804a; --amber: #a86200; --red: #c92a2a; --blue: #1c64d1;
  --violet: #7c3fc4; --teal: #0b7a86; }
@media (prefers-color-scheme: dark) {
  :root { --page: #11161d; --card: #1a212b; --line: #313b49; --text: #e5eaf1; --muted: #9aa6b6;
    --green: #4cbf7a; --amber: #e8a33d; --red: #f47070; --blue: #6aa5f8; --violet: #b58cf0;
    --teal: #45bfcc; } }
.ok, .up { --color: var(--green); }
.warning, .catching-up { --color: var(--amber); }
.critical, .down { --color: var(--red); }
.maintenance, .reads { --color: var(--blue); }
.out, .writes { --color: var(--violet); }
.draining { --color: var(--teal); }
.idle { --color: var(--muted); }

* { box-sizing: border-box; }
body { margin: 0 auto; max-width: 1600px; padding: 16px; background: var(--page); color: var(--text);
  font: 13px/1.45 system-ui, sans-serif; font-variant-numeric: tabular-nums; overflow-wrap: anywhere; }
h1 { margin: 0; font-size: 20px; }
h2 { margin: 0 0 8px; font-size: 14px; }
p { margin: 6px 0; }
b { color: var(--color); }
small { color: var(--muted); font-size: 12px; font-weight: 400; }
header { display: flex; flex-wrap: wrap; gap: 6px 12px; align-items: center; margin-bottom: 12px; }
header small { margin-left: auto; }
section { margin-bottom: 12px; padding: 12px 14px; min-width: 0; overflow-x: auto;
  background: var(--card); border: 1px solid var(--line); border-radius: 8px; }
.row { display: grid; gap: 0 12px; grid-template-columns: repeat(auto-fit, minmax(min(380px, 100%), 1fr)); }
.badge { padding: 2px 10px; border-radius: 4px; background: var(--color); color: var(--card);
  font-weight: 700; text-transform: uppercase; }
.chip { display: inline-block; margin: 1px 3px 1px 0; padding: 0 6px; border: 1px solid var(--color);
  border-radius: 4px; color: var(--color); }
table { width: 100%; border-collapse: collapse; overflow-wrap: normal; }
th { color: var(--muted); font-size: 12px; font-weight: 400; text-align: left; }
th, td { padding: 3px 12px 3px 0; vertical-align: top; }
td { border-top: 1px solid var(--line); }
td.text { min-width: 110px; overflow-wrap: anywhere; }
td.short { min-width: 70px; overflow-wrap: anywhere; }
.refusals { display: flex; flex-wrap: wrap; gap: 0 12px; }
.refusals summary { color: var(--red); }
.refusals [open] { width: 100%; }
td.wide { width: 45%; }
#checks td:nth-child(3) { width: 36%; }
.nowrap { white-space: nowrap; }
.bar { height: 10px; margin: 4px 0; overflow: hidden; border-radius: 3px; background: var(--line); }
.bar div { height: 100%; background: var(--color); }
.charts { display: grid; grid-template-columns: 1fr 1fr; gap: 12px; margin-top: 6px; }
svg { display: block; width: 100%; height: 52px; border-bottom: 1px solid var(--line); }
polyline { fill: none; stroke: var(--color); stroke-width: 1.5; vector-effect: non-scaling-stroke; }

.racks { display: grid; gap: 10px 16px; margin-top: 10px;
  grid-template-columns: repeat(auto-fill, minmax(170px, 1fr)); }
.rack[open] { grid-column: 1 / -1; }
.cells { display: flex; flex-wrap: wrap; gap: 2px; max-width: 170px; }
.legend { display: inline-flex; gap: 5px; align-items: center; margin-right: 14px; vertical-align: top; }
i { display: inline-block; flex: none; width: 15px; height: 15px; border-radius: 3px;
  background: var(--color); color: var(--card); font: 700 10px/15px system-ui, sans-serif;
  text-align: center; }
i.up { opacity: .6; }
i.absent { box-shadow: inset 0 -4px var(--red); }
i.behind { box-shadow: inset 0 -4px var(--amber); }
i.needed { background: none; border: 2px solid var(--color); }

summary { padding: 3px 0; cursor: pointer; }
:focus-visible { outline: 2px solid var(--blue); outline-offset: 2px; }
#stale { position: sticky; top: 0; z-index: 1; margin: 0 0 12px; padding: 10px 14px; border-radius: 8px;
  background: var(--red); color: var(--card); font-weight: 700; }
.stale main { filter: grayscale(1); opacity: .6; }
@media (max-width: 640px) {
  body { padding: 8px; }
  header small { margin-left: 0; }
  summary { padding: 8px 0; }
  th, td { padding-right: 6px; }
  .racks { grid-template-columns: 1fr 1fr; gap: 0 12px; }
  .records tr { display: block; padding: 5px 0; border-top: 1px solid var(--line); }
  .records tr:first-child, .records td:empty { display: none; }
  .records td, #checks td:nth-child(3) { display: block; width: auto; padding: 0; border: 0;
    white-space: normal; overflow-wrap: anywhere; }
  .records td + td::before { content: attr(data-label) ": "; color: var(--muted); }
}
)css";

}  // namespace dodeca
