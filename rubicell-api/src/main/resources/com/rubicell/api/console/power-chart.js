import { formatPower, formatTime } from "./format.js";

const HEIGHT_PIXELS = 230;
const AXIS_STYLE = {
  stroke: "#5d687c",
  font: "12px Arial, sans-serif",
  grid: { stroke: "#eceff4", width: 1 },
  ticks: { show: false },
};

/**
 * Returns a legend formatter for the sample under the pointer or, without one, the latest.
 * @param {(value: number) => string} formatValue
 * @returns {uPlot.Series.Value}
 */
function createLegendFormatter(formatValue) {
  return (chart, _value, seriesIndex, sampleIndex) => {
    const value = chart.data?.[seriesIndex]?.at(sampleIndex ?? -1);
    return typeof value === "number" ? formatValue(value) : "–";
  };
}

/**
 * Creates a chart of the columns Unix seconds, instructed watts and metered watts.
 * @param {HTMLElement} container
 */
export function createPowerChart(container) {
  const chart = new uPlot(
    {
      width: container.clientWidth,
      height: HEIGHT_PIXELS,
      cursor: { drag: { x: false }, y: false },
      scales: {
        x: { range: (_chart, minimum, maximum) => [Math.min(minimum, maximum - 60), maximum] },
        y: {
          range: (_chart, minimum, maximum) =>
            uPlot.rangeNum(Math.min(minimum, 0), Math.max(maximum, 1000), 0.1, true),
        },
      },
      axes: [
        {
          ...AXIS_STYLE,
          size: 28,
          space: 90,
          values: (_chart, ticks) => ticks.map((seconds) => formatTime(seconds * 1000)),
        },
        { ...AXIS_STYLE, size: 72, values: (_chart, ticks) => ticks.map(formatPower) },
      ],
      series: [
        {
          label: "London time",
          value: createLegendFormatter((seconds) => formatTime(seconds * 1000)),
        },
        {
          label: "Instructed",
          stroke: "#172033",
          width: 1.5,
          dash: [5, 4],
          points: { show: false },
          value: createLegendFormatter(formatPower),
        },
        {
          label: "Metered",
          stroke: "#1f5fd6",
          fill: "#1f5fd61a",
          width: 2,
          points: { show: false },
          value: createLegendFormatter(formatPower),
        },
      ],
    },
    [[], [], []],
    container,
  );
  new ResizeObserver(() =>
    chart.setSize({ width: container.clientWidth, height: HEIGHT_PIXELS }),
  ).observe(container);
  return chart;
}
